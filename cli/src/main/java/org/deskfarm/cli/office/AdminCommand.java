package org.deskfarm.cli.office;

import org.deskfarm.cli.command.Subcommand;
import picocli.CommandLine.Command;

/** {@code deskfarm admin}. */
@Command(
    name = "admin",
    description = "Look after the cluster itself.",
    subcommands = RecoverCommand.class)
public final class AdminCommand extends Subcommand {}
