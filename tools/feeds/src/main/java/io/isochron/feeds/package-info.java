/** What following and ingesting share: their ways to the cluster and to Kafka. */
@NullMarked
package io.isochron.feeds;

import org.jspecify.annotations.NullMarked;
