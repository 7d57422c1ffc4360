/** The catalog's rules. They touch no clock, disk or socket, so equal logs give equal states. */
@NullMarked
package io.isochron.catalog.machine;

import org.jspecify.annotations.NullMarked;
