/** What other nodes ask of an engine node, and how they choose which one to ask. */
@NullMarked
package io.isochron.nodeapi;

import org.jspecify.annotations.NullMarked;
