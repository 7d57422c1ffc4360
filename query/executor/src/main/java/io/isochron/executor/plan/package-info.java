/** What a query means: plans, expressions and the rules for their types. Nothing here runs. */
@NullMarked
package io.isochron.executor.plan;

import org.jspecify.annotations.NullMarked;
