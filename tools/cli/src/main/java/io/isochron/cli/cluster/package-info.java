/** What an operator does to a cluster: lay it out, form it, start, stop, grow and shrink it. */
@NullMarked
package io.isochron.cli.cluster;

import org.jspecify.annotations.NullMarked;
