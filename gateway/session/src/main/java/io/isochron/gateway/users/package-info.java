/** Who may log in, and for how long they may stay. */
@NullMarked
package io.isochron.gateway.users;

import org.jspecify.annotations.NullMarked;
