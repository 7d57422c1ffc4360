/** What SET, RESET and SHOW work on. */
@NullMarked
package io.isochron.gateway.settings;

import org.jspecify.annotations.NullMarked;
