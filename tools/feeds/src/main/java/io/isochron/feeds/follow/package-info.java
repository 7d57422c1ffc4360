/** Sends every delta's changes to standard output or to Kafka. */
@NullMarked
package io.isochron.feeds.follow;

import org.jspecify.annotations.NullMarked;
