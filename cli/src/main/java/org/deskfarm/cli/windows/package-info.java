/** What an installation on Windows needs. It has been run only under Wine: see tools/wine-check. */
package org.deskfarm.cli.windows;
