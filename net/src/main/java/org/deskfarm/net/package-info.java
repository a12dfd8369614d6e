/**
 * Keys, certificates and revocation, and the authenticated links and paced bulk streams between
 * processes.
 */
package org.deskfarm.net;
