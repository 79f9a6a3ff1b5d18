# A primary log service without the store kept its position

Found by a language model that tested release 0.5.0. See [status succeeded while no log service worked](no-log-service-leaves-updates-unconfirmed.md).
