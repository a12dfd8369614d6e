/**
 * What a job's author compiles against: jobs, their fields, and the views of records that they are
 * given.
 */
package org.deskfarm.api;
