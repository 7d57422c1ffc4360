/**
 * The column engine: an apply stamps {@code sys_to} on the rows it replaces, so scans never merge.
 */
@NullMarked
package io.isochron.engine.column;

import org.jspecify.annotations.NullMarked;
