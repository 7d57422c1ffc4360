/** What goes wrong with a local cluster, all done from outside its processes. */
@NullMarked
package io.isochron.torture.faults;

import org.jspecify.annotations.NullMarked;
