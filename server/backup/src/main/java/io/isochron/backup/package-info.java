/**
 * Backups. Every byte passes through the command, so only its machine needs to reach the place. The
 * nodes scan, encode and decode.
 */
@NullMarked
package io.isochron.backup;

import org.jspecify.annotations.NullMarked;
