//! Where a native client finds the gateway of any server of a cluster.

use crate::{DecodeError, Reader, Writer};

/// The TCP port of each server's gateway, at that server's advertised IP addresses. It is a rule and not a list, because
/// a room's replicas move to servers that its tokens do not name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayPorts {
    /// The gateway's port of the server that has issued the token.
    pub port: u16,
    /// The first client port of that server.
    pub first_client_port: u16,
    /// The distance between the ports of servers that share an IP address, or 0 if all gateways have the same port.
    pub stride: u16,
}

impl GatewayPorts {
    /// Returns the port of the gateway that forwards to `client_port`.
    pub fn find_port(self, client_port: u16) -> Option<u16> {
        let distance = i32::from(client_port) - i32::from(self.first_client_port);
        let offset = distance.checked_rem_euclid(self.stride.into()).map_or(0, |remainder| distance - remainder);
        u16::try_from(i32::from(self.port) + offset).ok()
    }

    pub(crate) fn encode(self, writer: &mut impl Writer) {
        [self.port, self.first_client_port, self.stride].into_iter().for_each(|value| writer.write_u16(value));
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { port: reader.read_u16()?, first_client_port: reader.read_u16()?, stride: reader.read_u16()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stride_shifts_the_port_by_whole_servers() {
        let ports = GatewayPorts { port: 1032, first_client_port: 1000, stride: 33 };
        let expected_ports = [Some(1032), Some(1032), Some(1065), Some(999), Some(999), None];
        assert_eq!([1000, 1015, 1034, 967, 999, 65_535].map(|port| ports.find_port(port)), expected_ports);
        assert_eq!(GatewayPorts { stride: 0, ..ports }.find_port(7700), Some(1032));
    }
}
