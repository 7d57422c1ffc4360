/** How a node finds the catalog's leader, follows its feed and proves that it is up to date. */
@NullMarked
package io.isochron.catalog.client;

import org.jspecify.annotations.NullMarked;
