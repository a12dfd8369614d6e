/**
 * The full-size night: the product's deciding code in virtual time, with modelled bytes, disks and
 * links.
 */
package org.deskfarm.lab.night;
