/** Whole rows whose fields take as few bits as their neighbours allow. */
@NullMarked
package io.isochron.engine.rows.packing;

import org.jspecify.annotations.NullMarked;
