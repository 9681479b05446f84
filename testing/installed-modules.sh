# shellcheck shell=bash disable=SC2034
# Sourced in the repository's root. Sets `maven` to a command that finds the modules which
# run-tests has installed. They stay out of the user's repository, which other checkouts share.
maven=(./mvnw "-Dmaven.repo.local=$PWD/.cache/maven" "-Dmaven.repo.local.tail=$HOME/.m2/repository")
