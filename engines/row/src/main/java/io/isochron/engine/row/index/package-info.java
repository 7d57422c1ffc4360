/**
 * Secondary indexes. An index lists, by a hash of some columns, the keys that have had such values
 * at any delta. It may list too many, so whoever uses it looks the keys up and tests their rows.
 */
@NullMarked
package io.isochron.engine.row.index;

import org.jspecify.annotations.NullMarked;
