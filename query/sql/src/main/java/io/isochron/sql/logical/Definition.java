package io.isochron.sql.logical;

import io.isochron.executor.plan.Expr;

/** A column and the value that it holds. */
public record Definition<T>(Expr.Input column, T value) {}
