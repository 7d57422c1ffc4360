/** Reads tables from the gateway: chooses between lookups and scans, and starts the programs. */
@NullMarked
package io.isochron.executor.scan;

import org.jspecify.annotations.NullMarked;
