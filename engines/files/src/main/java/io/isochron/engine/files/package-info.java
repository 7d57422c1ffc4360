/** File keeping shared by the engines that store their copies in a local folder. */
@NullMarked
package io.isochron.engine.files;

import org.jspecify.annotations.NullMarked;
