/** The test that every engine passes, and the model that says what the right answers are. */
@NullMarked
package io.isochron.testkit.engine;

import org.jspecify.annotations.NullMarked;
