/**
 * The rules as they were when the log still held requests. They run only while a cluster's version
 * is 4 or less: on old logs and backups, and during an upgrade, beside nodes of an older release.
 *
 * <p>Nobody edits this package, not even to mend a bug, since the same entries must give the same
 * states for ever. A record that gains a component keeps the constructor that is used here.
 */
@NullMarked
package io.isochron.catalog.format4;

import org.jspecify.annotations.NullMarked;
