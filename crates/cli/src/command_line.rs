//! Parses the command line and the environment, without their padding and with the rules that secrets need.

use std::ffi::OsString;

use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::parser::ValueSource;
use clap::{CommandFactory, FromArgMatches};
use framelog_server::{print_error_line, trim_option_value};

/// The pairs of options that give one setting, as a value or as a file.
const SECRET_OPTIONS: [[&str; 2]; 2] = [["api_key", "api_key_file"], ["cluster_secret", "cluster_secret_file"]];

/// Exits on an error. A flag for a secret overrides the environment variables of both of its forms, except as
/// [`check_overridden_variables`] says. Call it before any thread is started.
pub fn parse_arguments<T: CommandFactory + FromArgMatches>() -> T {
    trim_variables();
    let (command, arguments) = (T::command(), Vec::from_iter(std::env::args_os().map(trim_argument)));
    let matches =
        command.clone().try_get_matches_from(&arguments).unwrap_or_else(|error| redact_stray_value(error).exit());
    if let Some(serve_matches) = matches.subcommand_matches("serve") {
        check_overridden_variables(serve_matches).unwrap_or_else(|error| error.exit());
    }
    let command = remove_overridden_variables(command, &matches);
    T::from_arg_matches(&command.get_matches_from(arguments)).unwrap_or_else(|error| error.exit())
}

/// A rotation in an overridden variable would leave the retired secret valid, so a server refuses one for the cluster
/// secret. It only warns of one for the API key, which an operator's shell sets for the other commands.
fn check_overridden_variables(serve_matches: &clap::ArgMatches) -> Result<(), clap::Error> {
    for ids in SECRET_OPTIONS {
        let flag_id = ids.into_iter().find(|id| serve_matches.value_source(id) == Some(ValueSource::CommandLine));
        let mut variables = ids.into_iter().map(|id| format!("FRAMELOG_{}", id.to_uppercase()));
        let Some((flag_id, variable)) = flag_id.zip(variables.find(|name| std::env::var_os(name).is_some())) else {
            continue;
        };
        let flag = format!("--{}", flag_id.replace('_', "-"));
        if flag_id.starts_with("cluster_secret") {
            let message = format!("{flag} and {variable} exclude each other; keep only one\n");
            return Err(clap::Error::raw(ErrorKind::ArgumentConflict, message));
        }
        print_error_line(&format!("warning: {flag} overrides {variable}, so a change of that variable has no effect"));
    }
    Ok(())
}

/// Removes the environment variables of each secret that `matches` has as a flag, in `command` and its subcommands.
fn remove_overridden_variables(mut command: clap::Command, matches: &clap::ArgMatches) -> clap::Command {
    let flags = matches.ids().filter(|id| matches.value_source(id.as_str()) == Some(ValueSource::CommandLine));
    for id in flags.filter_map(|id| SECRET_OPTIONS.iter().find(|pair| pair.contains(&id.as_str()))).flatten() {
        // Only some subcommands have both forms.
        command = command.mut_args(|option| if option.get_id() == id { option.env(None) } else { option });
    }
    match matches.subcommand() {
        Some((name, matches)) => command.mut_subcommand(name, |command| remove_overridden_variables(command, matches)),
        None => command,
    }
}

/// Clap reads the variables by itself, and has no hook between that and parsing their values.
fn trim_variables() {
    for (name, value) in std::env::vars_os() {
        let (Some(name), Some(value)) = (name.to_str().map(trim_option_value), value.to_str()) else { continue };
        if name.starts_with("FRAMELOG_") || name.starts_with("SSL_CERT_") {
            // SAFETY: the process has one thread.
            #[allow(unsafe_code)]
            unsafe {
                std::env::set_var(name, trim_option_value(value))
            };
        }
    }
}

fn trim_argument(argument: OsString) -> OsString {
    let Some(text) = argument.to_str() else { return argument };
    match text.split_once('=').filter(|_| text.starts_with("--")) {
        Some((flag, value)) => format!("{flag}={}", trim_option_value(value)).into(),
        None => trim_option_value(text).into(),
    }
}

/// Hides the part of an unexpected argument that may be a secret, as in `--api-key OLD, NEW` or `"--api-key KEY"`.
fn redact_stray_value(mut error: clap::Error) -> clap::Error {
    if error.kind() == ErrorKind::UnknownArgument
        && let Some(ContextValue::String(argument)) = error.get(ContextKind::InvalidArg)
        && let (flag, value) = argument.split_at(find_value_start(argument))
        && value.len() >= framelog_protocol::MIN_SECRET_BYTES
    {
        let placeholder = format!("{flag}<redacted value of {} bytes>", value.len());
        error.insert(ContextKind::InvalidArg, ContextValue::String(placeholder));
        // A suggestion to pass the argument after `--` would quote it.
        error.remove(ContextKind::Suggested);
    }
    // Several options in one argument are the value of the first.
    if let Some(ContextValue::String(value)) = error.get(ContextKind::InvalidValue)
        && let Some(index) = value.find(" --")
    {
        let placeholder = format!("{} <redacted options>", &value[..index]);
        error.insert(ContextKind::InvalidValue, ContextValue::String(placeholder));
    }
    error
}

/// Returns the byte index at which `argument` stops being a flag.
fn find_value_start(argument: &str) -> usize {
    if !argument.starts_with("--") {
        return 0;
    }
    let mut secret_flags = SECRET_OPTIONS.iter().map(|[id, _]| format!("--{}", id.replace('_', "-")));
    let secret_flag = secret_flags.find(|flag| argument.starts_with(flag));
    argument.find(' ').map(|index| index + 1).or(secret_flag.map(|flag| flag.len())).unwrap_or(argument.len())
}
