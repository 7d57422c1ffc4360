/** Queries: which delta they read, and how their plans reach the cluster. */
@NullMarked
package io.isochron.gateway.read;

import org.jspecify.annotations.NullMarked;
