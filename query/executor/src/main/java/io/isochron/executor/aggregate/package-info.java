/** GROUP BY and the aggregate functions, whose results do not depend on the order of the rows. */
@NullMarked
package io.isochron.executor.aggregate;

import org.jspecify.annotations.NullMarked;
