/** Where cold files live: a folder or an S3 bucket. */
@NullMarked
package io.isochron.cold.store;

import org.jspecify.annotations.NullMarked;
