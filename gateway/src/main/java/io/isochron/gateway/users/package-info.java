/** Who may log in, the statements that manage users and rights, and what each statement needs. */
@NullMarked
package io.isochron.gateway.users;

import org.jspecify.annotations.NullMarked;
