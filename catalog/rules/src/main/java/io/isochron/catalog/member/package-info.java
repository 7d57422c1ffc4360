/** A catalog member apart from its consensus: its copy of the state, and how it answers nodes. */
@NullMarked
package io.isochron.catalog.member;

import org.jspecify.annotations.NullMarked;
