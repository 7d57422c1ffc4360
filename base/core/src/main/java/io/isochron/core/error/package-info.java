/** The one error type that clients see, and checks that stop a node. */
@NullMarked
package io.isochron.core.error;

import org.jspecify.annotations.NullMarked;
