/**
 * Threads, time and randomness, behind one interface so that a seeded simulation can supply them.
 */
@NullMarked
package io.isochron.core.run;

import org.jspecify.annotations.NullMarked;
