/** Named consumers of changes, in SQL. */
@NullMarked
package io.isochron.gateway.consumer;

import org.jspecify.annotations.NullMarked;
