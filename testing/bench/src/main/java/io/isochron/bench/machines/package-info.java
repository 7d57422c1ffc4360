/** Machines that share only a disk, made of one host's namespaces, for {@code bench --machines}. */
@NullMarked
package io.isochron.bench.machines;

import org.jspecify.annotations.NullMarked;
