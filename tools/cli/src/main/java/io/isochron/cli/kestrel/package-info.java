/**
 * The shipments of Kestrel Freight, a fictional carrier: data from a seed, readers that check every
 * answer, and a throw-away cluster. The demo and the benchmark both run on it.
 */
@NullMarked
package io.isochron.cli.kestrel;

import org.jspecify.annotations.NullMarked;
