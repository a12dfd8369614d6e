/** A cluster of real processes on one computer, and its churn. */
package org.deskfarm.lab.local;
