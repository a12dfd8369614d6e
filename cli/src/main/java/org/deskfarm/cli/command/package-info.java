/** What all subcommands share: the root command, common options and exit statuses. */
package org.deskfarm.cli.command;
