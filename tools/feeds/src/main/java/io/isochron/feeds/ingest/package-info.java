/** Applies the records of a Kafka topic to a table, each exactly once. */
@NullMarked
package io.isochron.feeds.ingest;

import org.jspecify.annotations.NullMarked;
