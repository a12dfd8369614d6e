/** SQL's front end: from a statement to a {@code QueryPlan}, or to a refusal that says why. */
package org.deskfarm.sql.plan;
