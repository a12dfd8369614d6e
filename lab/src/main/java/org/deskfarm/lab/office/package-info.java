/** A model of an office's store over many days and nights. */
package org.deskfarm.lab.office;
