/** What a connection carries from one statement to the next: its transaction and its timers. */
@NullMarked
package io.isochron.gateway.session;

import org.jspecify.annotations.NullMarked;
