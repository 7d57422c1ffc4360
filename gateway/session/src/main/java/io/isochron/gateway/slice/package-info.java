/** How gateways compute slices of each other's reports. */
@NullMarked
package io.isochron.gateway.slice;

import org.jspecify.annotations.NullMarked;
