package dev.rangefence.cli;

import dev.rangefence.cli.admin.AcceptLossCommand;
import dev.rangefence.cli.admin.AdoptCommand;
import dev.rangefence.cli.admin.ChurnCommand;
import dev.rangefence.cli.admin.ControllersCommand;
import dev.rangefence.cli.admin.CreateCommand;
import dev.rangefence.cli.admin.DisownCommand;
import dev.rangefence.cli.admin.DrainCommand;
import dev.rangefence.cli.admin.FinishUpgradeCommand;
import dev.rangefence.cli.admin.FrontCommand;
import dev.rangefence.cli.admin.LocateCommand;
import dev.rangefence.cli.admin.MoveCommand;
import dev.rangefence.cli.admin.RangeCommand;
import dev.rangefence.cli.admin.RecoverCommand;
import dev.rangefence.cli.admin.RelabelCommand;
import dev.rangefence.cli.admin.SharderCommand;
import dev.rangefence.cli.admin.StatusCommand;
import dev.rangefence.cli.admin.TabletCommand;
import dev.rangefence.cli.admin.UndrainCommand;
import dev.rangefence.cli.backup.BackupCommand;
import dev.rangefence.cli.backup.RestoreCommand;
import dev.rangefence.cli.data.BatchCommand;
import dev.rangefence.cli.data.DeleteCommand;
import dev.rangefence.cli.data.ExportCommand;
import dev.rangefence.cli.data.GetAllCommand;
import dev.rangefence.cli.data.GetCommand;
import dev.rangefence.cli.data.HotCommand;
import dev.rangefence.cli.data.ImportCommand;
import dev.rangefence.cli.data.ListCommand;
import dev.rangefence.cli.data.PutCommand;
import dev.rangefence.cli.local.ClusterCommand;
import dev.rangefence.cli.local.DemoCommand;
import dev.rangefence.cli.local.FaultCommand;
import dev.rangefence.cli.security.CertsCommand;
import dev.rangefence.cli.security.UserCommand;
import dev.rangefence.launcher.Commands;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Failures;
import dev.rangefence.launcher.MoreCommands;
import dev.rangefence.launcher.roles.CacheCommand;
import dev.rangefence.launcher.roles.ControllerCommand;
import dev.rangefence.launcher.roles.GatewayCommand;
import dev.rangefence.launcher.roles.StorageCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;

/** The entry point of the rangefence command. Servers start from the launcher's own. */
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          CreateCommand.class,
          StatusCommand.class,
          GetCommand.class,
          GetAllCommand.class,
          ListCommand.class,
          PutCommand.class,
          DeleteCommand.class,
          BatchCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          LocateCommand.class,
          HotCommand.class,
          MoveCommand.class,
          DrainCommand.class,
          AdoptCommand.class,
          AcceptLossCommand.class,
          UndrainCommand.class,
          RecoverCommand.class,
          RelabelCommand.class,
          DisownCommand.class,
          FinishUpgradeCommand.class,
          ChurnCommand.class,
          RangeCommand.class,
          SharderCommand.class,
          TabletCommand.class,
          ControllersCommand.class,
          ControllerCommand.class,
          StorageCommand.class,
          CacheCommand.class,
          GatewayCommand.class,
          FrontCommand.class,
          CertsCommand.class,
          UserCommand.class,
          FaultCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      try {
        Failures.report(failure);
      } finally {
        if (failure instanceof OutOfMemoryError) {
          Runtime.getRuntime().halt(Exit.UNKNOWN);
        }
      }
    });
    System.exit(run(List.of(arguments)));
  }

  static int run(List<String> words) {
    List<Class<?>> commands = new ArrayList<>(COMMANDS);
    ServiceLoader.load(MoreCommands.class).forEach(more -> commands.addAll(more.commands()));
    return new Commands(commands).run(words);
  }
}
