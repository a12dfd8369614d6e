"""The exceptions that DB-API 2.0 prescribes."""


class Warning(UserWarning):
    """An answer is whole, but there is something to know about it."""


class Error(Exception):
    """Any failure of deskfarm's."""


class InterfaceError(Error):
    """The deskfarm command can't be started, or the connection is closed."""


class DatabaseError(Error):
    """A query or a function failed while it ran."""


class DataError(DatabaseError):
    """A value has no exact form in the type that was asked for."""


class OperationalError(DatabaseError):
    """The cluster is out of reach, or an answer was cut short."""


class ProgrammingError(DatabaseError):
    """A request was refused."""


class NotSupportedError(DatabaseError):
    """A part of DB-API that only writers need."""


class InternalError(DatabaseError):
    """A bug in deskfarm."""


class IntegrityError(DatabaseError):
    """Never raised."""
