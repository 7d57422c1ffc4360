/** The staging area: the rows of open and recent writes, and the engines' only write-ahead log. */
@NullMarked
package io.isochron.host.stage;

import org.jspecify.annotations.NullMarked;
