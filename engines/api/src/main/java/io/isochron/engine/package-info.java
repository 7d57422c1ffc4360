/** What a storage engine must do: apply changes and read rows. The host does everything else. */
@NullMarked
package io.isochron.engine;

import org.jspecify.annotations.NullMarked;
