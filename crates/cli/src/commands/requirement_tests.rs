//! clap waives the `requires` of an option if the required one conflicts with a present one. The command
//! would then ignore the first option, so that needs the same conflicts.

use clap::builder::{Resettable, ValueParser};
use clap::error::ErrorKind;
use clap::{Arg, Command, CommandFactory};

/// Returns `command` with any text as a valid value, and with no required argument but by `requires`.
fn relax_command(command: &Command) -> Command {
    let relax_argument = |argument: Arg| {
        let argument = argument.required(false).required_unless_present(Resettable::Reset);
        match argument.get_action().takes_values() {
            true => argument.env(None).value_parser(ValueParser::string()),
            false => argument.env(None),
        }
    };
    let relaxed = command.clone().mut_args(relax_argument).no_binary_name(true);
    let relaxed = relaxed.subcommand_required(false).arg_required_else_help(false);
    let groups = command.get_groups().map(|group| group.get_id().as_str());
    groups.fold(relaxed, |relaxed, id| relaxed.mut_group(id, |group| group.required(false)))
}

/// Appends a message for each option whose requirement more than one other option satisfies. It returns
/// the number of options with a requirement.
fn check_requirements(command: &Command, messages: &mut Vec<String>) -> usize {
    let options = Vec::from_iter(command.get_arguments().filter_map(|argument| {
        let value = if argument.get_action().takes_values() { "=1" } else { "" };
        Some(format!("--{}{value}", argument.get_long()?))
    }));
    let mut relaxed = relax_command(command);
    let mut find_error =
        |options: &[&String]| relaxed.try_get_matches_from_mut(options).err().map(|it| it.kind());
    let mut requirement_count = 0;
    for option in &options {
        if find_error(&[option]) == Some(ErrorKind::MissingRequiredArgument) {
            requirement_count += 1;
            let others =
                Vec::from_iter(options.iter().filter(|it| find_error(&[option, it]).is_none()));
            if others.len() != 1 {
                messages.push(format!("{}: {option} is valid with {others:?}", command.get_name()));
            }
        }
    }
    let subcommands = command.get_subcommands();
    requirement_count + subcommands.map(|it| check_requirements(it, messages)).sum::<usize>()
}

#[test]
fn no_conflict_waives_the_requirement_of_an_option() {
    let mut messages = Vec::new();
    assert!(check_requirements(&crate::Command::command(), &mut messages) > 10);
    assert!(messages.is_empty(), "{}", messages.join("\n"));
}
