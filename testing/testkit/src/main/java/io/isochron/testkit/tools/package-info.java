/** Other programs that tests run. */
@NullMarked
package io.isochron.testkit.tools;

import org.jspecify.annotations.NullMarked;
