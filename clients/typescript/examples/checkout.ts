// Buys two tickets of the tutorial's pool. The arguments are gateway addresses.
import { Client, createId } from '@palomar-seats/packlog';

const addresses = process.argv.slice(2);
const client = await Client.connect({ addresses });
try {
  const section = await client.resolveSection(2, 'Lawn');
  // Store the reservation ID before the hold: repeating a step with it never takes tickets twice.
  const order = { reservationId: createId(), customerId: createId() };
  const held = await client.hold({ show: 2, section, seat: 0, quantity: 2, ...order });
  // Authorize the payment here, and store this ID with it. Capture it after the confirmation.
  const paymentId = createId();
  const sold = await client.confirmPayment({ ...held, paymentId });
  const { free } = await client.getAvailability(held);
  console.log(`${sold.quantity} tickets are ${sold.state}, and ${free} are free`);
} finally {
  await client.close();
}
