/** How the part of a query that runs beside the data is handed to an engine node. */
@NullMarked
package io.isochron.engine.fragment;

import org.jspecify.annotations.NullMarked;
