/** The Python processes that run a query's function. */
package org.deskfarm.engine.function;
