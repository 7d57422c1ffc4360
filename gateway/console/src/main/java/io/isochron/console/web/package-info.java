/**
 * The web console. It is an SQL client of its own gateway, so it can show no more than SQL does.
 */
@NullMarked
package io.isochron.console.web;

import org.jspecify.annotations.NullMarked;
