/** What an operator writes down about a cluster: its nodes, its secrets and its certificates. */
@NullMarked
package io.isochron.config;

import org.jspecify.annotations.NullMarked;
